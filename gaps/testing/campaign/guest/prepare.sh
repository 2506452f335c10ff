# What any first process of the guest begins with.
/bin/busybox --install -s /bin
mount -t devtmpfs none /dev
mount -t proc none /proc
mount -t sysfs none /sys
mkdir -m 1777 /dev/shm
for module in $(cat /modules/order); do insmod "/modules/$module" 2>/dev/null; done
ip link set lo up
echo '127.0.0.1 localhost' >/etc/hosts
printf 'root:x:0:0::/:/bin/sh\npostgres:x:1:1::/tmp:/bin/sh\n' >/etc/passwd
printf 'root:x:0:\npostgres:x:1:\n' >/etc/group
export PATH=/usr/lib/postgresql/15/bin:/usr/bin:/bin
