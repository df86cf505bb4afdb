// The vector table, and the instructions that C++ cannot express.
        .syntax unified
        .thumb

// Interrupts stay masked, so the table ends after the processor's own exceptions.
        .section .vectors, "a"
        .word stack_end, handle_reset
        .rept 14
        .word handle_fault
        .endr

        .text
        .global handle_reset, call_host, wait_for_interrupt

        .thumb_func
handle_reset:
        cpsid i
        ldr r0, =0xE000ED88     // CPACR: enables the floating-point unit.
        mov r1, #0xF00000
        str r1, [r0]
        dsb
        isb
        b start_program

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
