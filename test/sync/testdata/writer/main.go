// Command writer appends its standard input to the files that its arguments name. It creates the file "ready" once they are open.
package main

import (
	"io"
	"log"
	"os"
)

func main() {
	var files []io.Writer
	for _, name := range os.Args[1:] {
		file, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			log.Fatal(err)
		}
		files = append(files, file)
	}
	if err := os.WriteFile("ready", nil, 0o644); err != nil {
		log.Fatal(err)
	}
	if _, err := io.Copy(io.MultiWriter(files...), os.Stdin); err != nil {
		log.Fatal(err)
	}
}
