// The vector table, and the instructions that C++ cannot express.
        .syntax unified
        .thumb

// Interrupts stay masked, so the table ends after the processor's own exceptions.
        .section .vectors, "a"
        .word stack_end, handle_reset
        .word request_reset     // The watchdog raises the NMI.
        .rept 13
        .word handle_fault
        .endr

        .text
        .global handle_reset, call_host, wait_for_interrupt, request_reset, start_image

        .thumb_func
handle_reset:
        cpsid i
        ldr r0, =0xE000ED88     // CPACR: enables the floating-point unit.
        mov r1, #0xF00000
        str r1, [r0]
        dsb
        isb
        b start_program

// The stack pointer may be the cause, and a second fault would lock the processor up.
        .thumb_func
handle_fault:
        ldr r0, =stack_end
        mov sp, r0
        b report_fault

        .thumb_func
request_reset:
        dsb
        ldr r0, =0xE000ED0C     // AIRCR: the key and SYSRESETREQ.
        ldr r1, =0x05FA0004
        str r1, [r0]
        b .

// r0 is the image's vector table. The bootloader's stays active, so no image can disable a revert
// with a wrong one.
        .thumb_func
start_image:
        ldm r0, {r1, r2}
        mov sp, r1
        dsb
        isb
        bx r2

// r0 is the semihosting operation and the result, and r1 the argument.
        .thumb_func
call_host:
        bkpt 0xAB
        bx lr

// Also returns for a pending interrupt that is masked.
        .thumb_func
wait_for_interrupt:
        wfi
        bx lr
