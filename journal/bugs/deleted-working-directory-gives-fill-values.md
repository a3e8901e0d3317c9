# A deleted working directory made every file missing

- **Found by:** a model acting as tester.
- **Symptom:** zarr returned fill values.
- **Cause:** `os.getcwd()` raised `FileNotFoundError` inside a read, even for an absolute config path.
- **Fix:** Only a relative path needs the working directory, and its failure is a `ConfigError`. Reads convert every other local
  `OSError` to a `JesperError`.
- **Cost:** None.
- **Tests:** `test_deleted_working_directory_gives_fill_values`, `test_an_instance_keeps_the_config_of_its_creation`.
