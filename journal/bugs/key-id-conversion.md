# A key id that is not an integer was converted

The fuzzer of credentials found that `"active_key_id": 1e30` reached an undefined conversion to `uint32_t`; a fraction or a negative id was silently truncated. The key file's parser now refuses each of them.
