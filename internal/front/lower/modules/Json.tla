---- MODULE Json ----
\* ToJson, ToJsonArray, ToJsonObject, JsonDeserialize and ndJsonDeserialize are built in.
\* JsonSerialize and ndJsonSerialize can be named, but a check writes no file.
====
