# One background service
