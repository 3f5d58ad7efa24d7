package server

var RestoreInLineage = restoreInLineage
