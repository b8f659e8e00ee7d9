# N122: one flipped bit in `store/state` stopped a controller at every start

**Found by** an independent tester, a model: 7 of the file's 64 bits made it look like a later format version.

**Cause.** The file had no checksum. **Fix and test.** Those of N54: a file that fails its checksum counts as an empty disk. The tester's script passes.

**Cost.** That of N54. A controller with a corrupt file rejoins as an empty disk.
