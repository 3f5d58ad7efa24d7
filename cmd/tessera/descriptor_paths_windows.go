package main

import "os"

func openDescriptorPath(string) (*os.File, error) { return nil, nil }
