# A fork hung while `put_file` waited for a pipe

- **Found by** a model acting as tester: starting the pipe's writer with `multiprocessing` froze the interpreter.
- **Cause:** a fork waits for the runtime's blocking threads, and one was opening the pipe.
- **Fix:** the Python package opens and reads a pipe without blocking a thread.
- **Cost:** none. By reading, a fork still waits for a read of a terminal or a download into a pipe.
- **Test:** `test_fork_hangs_after_pipe_upload`.
