# `mv -r` moved two keys to one destination

- **Found by** a model acting as reviewer: `mv -r ns/a ns/d/` with the keys `a` and `a/a` reported two moves, and left only `d/a`.
- **Cause:** a single key keeps its name in a destination directory, and the keys of a directory lose that directory's name.
- **Fix:** a source that is both a key and a directory is refused if the destination is a directory.
- **Test:** `mv_gives_each_source_its_own_destination`.
