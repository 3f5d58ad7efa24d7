// Package service tests the background service as a process, and the manager of engines beneath it, on a real cluster.
package service
