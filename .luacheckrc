max_line_length = 100
-- Wireshark's API.
read_globals = {
  "DissectorTable", "Proto", "ProtoExpert", "ProtoField", "base", "expert", "wtap_encaps",
}
