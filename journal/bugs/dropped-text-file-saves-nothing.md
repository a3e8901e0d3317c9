# `json.dump(value, fs.open(path, "w"))` saved nothing

- **Found by:** a model acting as tester.
- **Symptom:** A program that worked with 0.2.0 gave only a warning.
- **Cause:** The first fix of `failed-write-replaces-file` ignored the `close` of a text wrapper's finalizer.
- **Fix:** That part is undone, except inside the writer's own `with` block and after an uncaught exception. A failed save gives a
  warning. Testing `sys.last_value` in the finalizer failed, because Python has cleared it by then.
- **Cost:** A finalizer cannot see why its file was dropped, so an unclosed text file is also saved after a handled exception, as
  in 0.2.0.
- **Tests:** `test_a_dropped_text_file_is_saved`, `test_an_open_text_file_is_saved_only_at_a_normal_exit`.
