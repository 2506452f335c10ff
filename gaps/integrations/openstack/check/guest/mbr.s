# A master boot record that runs the partition at sector 2,048. Unlike the usual one, it first clears the place that it
# reads to. An emulated processor does not notice a vhost-user disk's writes to memory, and would run the old code.
.code16
        xor %ax, %ax
        mov %ax, %ds
        mov %ax, %es
        mov %ax, %ss
        mov $0x7000, %sp
        cld
        mov $0x7c00, %si
        mov $0x600, %di
        mov $256, %cx
        rep movsw
        ljmp $0, $moved
moved:  mov $0x7c00, %di
        mov $256, %cx
        rep stosw
        mov $packet, %si
        mov $0x42, %ah
        int $0x13
        xor %ax, %ax
        mov $entry, %si
        ljmp $0, $0x7c00
packet: .word 16, 1, 0x7c00, 0
        .quad 2048

.org 446
entry:  .byte 0x80, 0, 0, 0, 0x0e, 0, 0, 0
        .long 2048, 65536
.org 510
        .word 0xaa55
