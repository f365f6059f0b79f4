package off
import ("os";"strings")
var v = os.Getenv("OFF")
var Pause, Strain, Moves = strings.Contains(v,"P"), strings.Contains(v,"S"), strings.Contains(v,"B")
