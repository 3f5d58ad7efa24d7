# Streaming sync
