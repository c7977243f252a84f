"""Holds requests and answers against an OpenAPI description.

It knows the keywords that ours uses, and is stricter than JSON Schema in one way: a member that the description does
not name is a fault, so that the server cannot gain one unnoticed.
"""
from __future__ import annotations

import re
from typing import Any

TYPES = {"object": (dict,), "array": (list,), "string": (str,), "integer": (int,), "number": (int, float),
         "boolean": (bool,), "null": (type(None),)}


class Description:
    def __init__(self, document: dict[str, Any]):
        self.document = document
        self.operations = {(method.upper(), path): operation
                           for path, methods in document["paths"].items() for method, operation in methods.items()}

    def resolve(self, item: dict[str, Any]) -> dict[str, Any]:
        if "$ref" in item:
            _, _, kind, name = item["$ref"].split("/")
            return self.resolve(self.document["components"][kind][name])
        if "allOf" in item:
            parts = [self.resolve(part) for part in item["allOf"]]
            return {**{key: item[key] for key in item if key == "not"},
                    "type": "object", "required": [name for part in parts for name in part.get("required", [])],
                    "properties": {name: inner for part in parts for name, inner in part["properties"].items()}}
        return item

    def find(self, method: str, target: str) -> tuple[str, str] | None:
        return next(((known, path) for known, path in self.operations if known == method
                     and re.fullmatch(re.sub(r"{\w+}", "[^/]+", path), target.split("?")[0])), None)

    def faults(self, schema: dict[str, Any], value: Any, place: str = "$", strict: bool = True) -> list[str]:
        schema = self.resolve(schema)
        if "oneOf" in schema:
            # A client's validator passes over unknown members, so they must not be what tells the choices apart.
            found = [self.faults(option, value, place, strict=False) for option in schema["oneOf"]]
            if found.count([]) != 1:
                return [f"{place} must fit exactly one choice: {found}"]
            schema = self.resolve(schema["oneOf"][found.index([])])
        if "type" not in schema:
            return []
        names = schema["type"] if isinstance(schema["type"], list) else [schema["type"]]
        if not any(type(value) in TYPES[name] for name in names) or value not in schema.get("enum", [value]):
            return [f"{place} may not be {value!r}"]
        if isinstance(value, list):
            return [fault for index, item in enumerate(value)
                    for fault in self.faults(schema["items"], item, f"{place}[{index}]", strict)]
        if not isinstance(value, dict):
            return []
        faults = [f"{place} lacks {name}" for name in schema.get("required", []) if name not in value]
        if "not" in schema and all(name in value for name in schema["not"]["required"]):
            faults.append(f"{place} may not have {schema['not']['required']}")
        for name, item in value.items():
            inner = schema.get("properties", {}).get(name, schema.get("additionalProperties"))
            if inner:
                faults += self.faults(inner, item, f"{place}.{name}", strict)
            elif strict or inner is False:
                faults.append(f"{place}.{name} is not described")
        return faults

    def answer_faults(self, operation: tuple[str, str], status: int, content_type: str, body: Any) -> list[str]:
        response = self.operations[operation]["responses"].get(str(status))
        if response is None:
            return [f"the status {status} is not described"]
        if status == 304:
            return []
        content = self.resolve(response)["content"].get(content_type.split(";")[0])
        if content is None:
            return [f"the type {content_type} is not described"]
        return [] if isinstance(body, bytes) else self.faults(content["schema"], body)

    def request_faults(self, operation: tuple[str, str], body: Any) -> list[str]:
        return self.faults(self.operations[operation]["requestBody"]["content"]["application/json"]["schema"], body)

    def query_parameters(self, operation: tuple[str, str]) -> set[str]:
        parameters = map(self.resolve, self.operations[operation].get("parameters", []))
        return {parameter["name"] for parameter in parameters if parameter["in"] == "query"}
