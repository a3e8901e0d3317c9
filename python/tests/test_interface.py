"""The type stubs and the two clients agree with each other."""

import ast
import inspect
from pathlib import Path

import jesper
from jesper import _native


def list_public_names(container):
    return {name for name in vars(container) if not name.startswith("_")}


def test_both_clients_have_the_same_calls():
    names = list_public_names(jesper.AsyncClient)
    assert names == list_public_names(jesper.Client) - {"open_reader", "open_writer"}
    for name in names:
        parameters = [
            [(entry.name, entry.kind, entry.default) for entry in inspect.signature(method).parameters.values()]
            for method in [getattr(jesper.Client, name), getattr(jesper.AsyncClient, name)]
        ]
        assert parameters[0] == parameters[1], name


def test_the_stubs_match_the_native_module():
    def compare_members(nodes, container):
        definitions = {node.name: node for node in nodes if isinstance(node, ast.ClassDef | ast.FunctionDef)}
        assert definitions.keys() == {name for name in list_public_names(container) if not name.isupper()}
        for name, node in definitions.items():
            member = getattr(container, name)
            if isinstance(node, ast.ClassDef):
                compare_members(node.body, member)
            elif not node.decorator_list:
                assert [argument.arg for argument in node.args.args] == list(inspect.signature(member).parameters)

    compare_members(ast.parse(Path(jesper.__file__).with_name("_native.pyi").read_text()).body, _native)
