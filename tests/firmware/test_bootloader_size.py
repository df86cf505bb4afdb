import subprocess

BOOTLOADER_LIMIT_BYTES = 48 * 1024


def test_bootloader_fits_its_flash(image_directory):
    command = ["arm-none-eabi-size", image_directory / "mps2_bootloader.elf"]
    text_bytes, data_bytes = subprocess.check_output(command, text=True).splitlines()[1].split()[:2]
    assert 0 < int(text_bytes) + int(data_bytes) <= BOOTLOADER_LIMIT_BYTES
