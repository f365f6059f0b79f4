package disk

func (f *guardedFile) WriteAt(p []byte, offset int64) (int, error) {
	f.change("write", func() error { _, err := f.File.WriteAt(p, offset); return err })
	return len(p), nil
}
