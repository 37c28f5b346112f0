package eval

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"os"
	"strconv"
	"strings"

	"instep/internal/front/ir"
	"instep/internal/front/value"
)

// toJSON writes v as the module Json does. asObject writes a sequence with its indices from 0 as keys.
func toJSON(v value.Value, asObject bool) string {
	var parts []string
	v = v.Plain()
	switch {
	case v.Kind() == value.KindString, v.Kind() == value.KindModel:
		return quoteJSON(v.Text())
	case v.Kind() == value.KindSet, v.Kind() == value.KindSeq && !asObject:
		for _, x := range v.Items() {
			parts = append(parts, toJSON(x, false))
		}
		return "[" + strings.Join(parts, ",") + "]"
	case !v.IsFunc():
		return strings.ToLower(v.String())
	}
	for i, x := range v.Items() {
		key := v.Key(i).String()
		if v.Kind() == value.KindSeq {
			key = strconv.Itoa(i)
		} else if v.Key(i).Kind() == value.KindString {
			key = v.Key(i).Text()
		}
		parts = append(parts, quoteJSON(key)+":"+toJSON(x, false))
	}
	return "{" + strings.Join(parts, ",") + "}"
}

func quoteJSON(s string) string {
	var quoted strings.Builder
	encoder := json.NewEncoder(&quoted)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(s) // a string always has an encoding
	return strings.TrimSpace(quoted.String())
}

// readJSON reads the value in a file or, if many, the sequence of its values.
func readJSON(e *ir.Expr, path string, many bool) value.Value {
	text, err := os.ReadFile(path)
	var values []value.Value
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	for err == nil {
		var decoded any
		if err = decoder.Decode(&decoded); err == nil {
			var v value.Value
			v, err = fromJSON(decoded)
			values = append(values, v)
		}
	}
	switch {
	case !errors.Is(err, io.EOF):
		panic(unsupportedf(e, "cannot read %s as JSON: %s%v", path, whereIn(text, decoder, err), err))
	case many:
		return value.Keep(new(value.Arena).Seq(values))
	case len(values) != 1:
		panic(unsupportedf(e, "%s has %d JSON values, and not one", path, len(values)))
	}
	return values[0]
}

// whereIn names the line at which a decoder has failed, if there was a text to decode.
func whereIn(text []byte, decoder *json.Decoder, err error) string {
	offset := decoder.InputOffset()
	if bad, ok := errors.AsType[*json.SyntaxError](err); ok {
		offset = bad.Offset - 1
	}
	if text == nil {
		return ""
	}
	return fmt.Sprintf("line %d: ", 1+bytes.Count(text[:offset], []byte("\n")))
}

// fromJSON converts what encoding/json decoded.
func fromJSON(decoded any) (v value.Value, err error) {
	switch decoded := decoded.(type) {
	case bool:
		return value.Bool(decoded), nil
	case string:
		return value.Symbol(decoded), nil
	case json.Number:
		// As in TLC, a fraction is cut off.
		exact, _, err := big.ParseFloat(decoded.String(), 10, 256, big.ToZero)
		if err != nil || exact.MantExp(nil) > 63 && decoded != "-9223372036854775808" {
			return value.None, fmt.Errorf("%s does not fit in 64 bits", decoded)
		}
		n, _ := exact.Int64()
		return value.Int(n), nil
	case []any:
		v, items := new(value.Arena).NewSeq(len(decoded))
		for i, item := range decoded {
			if items[i], err = fromJSON(item); err != nil {
				return value.None, err
			}
		}
		return value.Keep(v), nil
	case map[string]any:
		fields := map[string]value.Value{}
		for name, item := range decoded {
			if fields[name], err = fromJSON(item); err != nil {
				return value.None, err
			}
		}
		return Record(fields), nil
	}
	return value.None, fmt.Errorf("TLA+ has no value for null")
}
