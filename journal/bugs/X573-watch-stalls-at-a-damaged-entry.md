# X573: a watch stalls at a damaged entry

**Found by** an independent test of the fix of X160. A watch that reached an entry that 7b4767fc had damaged got heartbeats and no error.

**State.** Open; no fix was tried yet.
