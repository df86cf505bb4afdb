# A `#` in `--config` started a pump on an empty directory

**Found by** two independent tests.

**How it showed.** With `data-directory = "/srv/pump #1"`, the daemon created and used the directory `"/srv/pump`. Escapes were not decoded, and a byte order mark was an error.

**Cause.** CLI11's reader is for INI files, and cuts comments before it reads quotes.

**Fix.** `TomlConfig` reads the file with toml++. An unquoted string, which was never TOML, is now refused with its line.

**Test.** `test_config_file.py`.
