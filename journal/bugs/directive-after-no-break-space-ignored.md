# An `#SBATCH` line with a no-break space was ignored silently

- **Found by:** A model acting as tester.
- **Symptom:** An array job ran one task.
- **Cause:** A line with any other character than a space, a tab or `-` after the prefix counted as a comment.
- **Fix:** A no-break or zero-width space after the prefix or in the options is refused. One before the prefix, and any other text
  attached to it, gives a warning.
- **Cost:** None.
- **Tests:** `test_directive_after_no_break_space_ignored`, `sbatch_lines_with_invisible_characters_are_reported`.
