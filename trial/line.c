// line CTL: delays packets on tun0. CTL holds "delay_us pps loss_ppm"; counts go to CTL.counts
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>
#define N 65536
struct {long at; int n; unsigned char*b;} q[N]; unsigned h,t;
long now(){struct timespec s;clock_gettime(CLOCK_MONOTONIC,&s);return s.tv_sec*1000000000L+s.tv_nsec;}
int main(int c,char**v){int f=open("/dev/net/tun",O_RDWR|O_NONBLOCK);struct ifreq r={.ifr_flags=IFF_TUN|IFF_NO_PI};strcpy(r.ifr_name,"tun0");if(ioctl(f,TUNSETIFF,&r)){perror("tun");return 1;}
long d=0,pps=0,loss=0,look=0,last=0,acks=0,small=0,big=0;static unsigned char b[65536];char p[300],p2[300];sprintf(p,"%s.counts",v[1]);sprintf(p2,"%s.t",v[1]);
for(;;){long n=now();
 if(n>look){look=n+100000000;FILE*x=fopen(v[1],"r");if(x){if(fscanf(x,"%ld %ld %ld",&d,&pps,&loss));fclose(x);}x=fopen(p2,"w");fprintf(x,"p.pureack %ld\np.small %ld\np.big %ld\n",acks,small,big);fclose(x);rename(p2,p);}
 for(int i=0,l;i<64&&(l=read(f,b,sizeof b))>0;i++){int etcd=0;if(b[9]==6){int sp=b[20]<<8|b[21],dp=b[22]<<8|b[23];etcd=sp==2379||sp==2380||dp==2379||dp==2380;int pl=l-20-(b[32]>>4)*4;if(!etcd)*(pl==0?&acks:pl<2000?&small:&big)+=1;}
  if(etcd){if(write(f,b,l));continue;}
  if(t-h==N||random()%1000000<loss)continue; if(pps){last=(last>n?last:n)+1000000000/pps;}else last=n;
  q[t%N].at=last+d*1000;q[t%N].n=l;q[t%N].b=memcpy(malloc(l),b,l);t++;}
 n=now();for(;h!=t&&q[h%N].at<=n;h++){if(write(f,q[h%N].b,q[h%N].n));free(q[h%N].b);}
 long w=h==t?50000000:q[h%N].at-now();if(w>0){struct pollfd x={f,POLLIN};ppoll(&x,1,&(struct timespec){w/1000000000,w%1000000000},0);}
}}
