package api

// MediaTypeBackup is the type of the response to GET /v1/cluster/backup: a file for "tessera cluster restore".
const MediaTypeBackup = "application/vnd.tessera.backup.v1"
