// Inplace is a protoc plugin. It writes vtprotobuf's decoders that do not copy into a file of their own,
// so that buf.gen.yaml can ask for them for a few messages only.
package main

import (
	_ "github.com/planetscale/vtprotobuf/features/unmarshal"
	"github.com/planetscale/vtprotobuf/generator"
	"google.golang.org/protobuf/compiler/protogen"
)

func main() {
	protogen.Options{}.Run(func(plugin *protogen.Plugin) error {
		for _, file := range plugin.Files {
			file.GeneratedFilenamePrefix += "_inplace"
		}
		config := &generator.Config{Poolable: generator.NewObjectSet(), PoolableExclude: generator.NewObjectSet()}
		gen, err := generator.NewGenerator(plugin, []string{"unmarshal_unsafe"}, config)
		if err != nil {
			return err
		}
		gen.Generate()
		return nil
	})
}
