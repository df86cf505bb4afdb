/* The memory of an nRF52840, at addresses that are also valid on the MPS2 board. An image for
   the bootloader defines code_origin. */
MEMORY {
  CODE (rx) : ORIGIN = DEFINED(code_origin) ? code_origin : 0, LENGTH = 1M
  RAM (rw) : ORIGIN = 0x20000000, LENGTH = 256K
}

ENTRY(handle_reset)

SECTIONS {
  .text : { KEEP(*(.vectors)) *(.text .text.* .rodata .rodata.* .ARM.extab*) } > CODE
  .ARM.exidx : { __exidx_start = .; *(.ARM.exidx*) __exidx_end = .; } > CODE
  .init_array : ALIGN(4) {
    constructors_begin = .;
    KEEP(*(SORT(.init_array.*) .init_array))
    constructors_end = .;
  } > CODE

  /* The stack is first, so that an overflow leaves the RAM and faults. */
  .stack (NOLOAD) : { . += 32K; stack_end = .; } > RAM
  .data : { data_begin = .; *(.data .data.*) data_end = .; } > RAM AT > CODE
  data_source = LOADADDR(.data);
  .bss (NOLOAD) : { bss_begin = .; *(.bss .bss.* COMMON) bss_end = .; } > RAM
}
