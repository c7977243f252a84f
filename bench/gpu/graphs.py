"""Three networks with random weights on an NVIDIA GPU, in half precision, with a CUDA graph for each size of batch."""
# mypy: disable-error-code="import, no-untyped-call"
from __future__ import annotations

import contextlib
import ctypes
import os
from typing import Any, Iterator, Sequence

import torch
import torchvision
from plants import HEAVY, LIGHT, MEDIUM, RESULT_BYTES, Model

INPUTS = {LIGHT: (224, 224), MEDIUM: (512, 512), HEAVY: (640, 800)}
torch.set_num_threads(1)
driver = ctypes.CDLL("libcuda.so.1")
driver.cuMemcpyHtoDAsync_v2.argtypes = [ctypes.c_uint64, ctypes.c_void_p, ctypes.c_size_t, ctypes.c_void_p]
driver.cuStreamSynchronize.argtypes = driver.cuMemHostUnregister.argtypes = [ctypes.c_void_p]
driver.cuMemHostRegister_v2.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_uint]


def check(error: int) -> None:
    if error:
        raise RuntimeError(f"CUDA error {error}")


@contextlib.contextmanager
def pinned(address: int, size: int, read_only: bool) -> Iterator[None]:
    torch.zeros(1, device="cuda")  # gives this thread the context
    if error := driver.cuMemHostRegister_v2(address, size, 8 * read_only):
        print(f"NOT PINNED: CUDA error {error}")
    yield
    if not error:
        check(driver.cuMemHostUnregister(address))


def network(model: Model) -> Any:
    if model == LIGHT:
        return torchvision.models.mobilenet_v3_large(num_classes=8)
    if model == MEDIUM:
        return torchvision.models.resnet50(num_classes=8)
    return torchvision.models.detection.backbone_utils.resnet_fpn_backbone(
        backbone_name="resnet50", weights=None, norm_layer=torch.nn.BatchNorm2d, returned_layers=[2, 3, 4])


class Graphs:
    def __init__(self, model: Model, sizes: Sequence[int], core: int):
        self.model, self.core, most = model, core, max(2, *sizes)
        self.stream = torch.cuda.Stream(priority=-1 if model == LIGHT else 0)
        self.frames = torch.randint(0, 256, (most, model.height, model.width), dtype=torch.uint8, device="cuda")
        self.results = torch.zeros((most, RESULT_BYTES), dtype=torch.uint8, device="cuda")
        self.on_host = self.results.cpu().pin_memory()
        self.network = network(model).cuda().half().to(memory_format=torch.channels_last)
        for layer in self.network.modules():
            layer.momentum = 1.0
        torch.cuda.synchronize()
        self.graphs, memory = {size: torch.cuda.CUDAGraph() for size in sizes}, torch.cuda.graph_pool_handle()
        with torch.no_grad(), torch.cuda.stream(self.stream):
            self.step(2)  # sets the norms, so that random weights stay finite
            self.network.eval()
            for size in sorted(sizes, reverse=True):
                self.step(size)
                self.stream.synchronize()
                self.graphs[size].capture_begin(pool=memory)
                self.step(size)
                self.graphs[size].capture_end()
                self.graphs[size].replay()
                self.stream.synchronize()

    def step(self, size: int) -> None:
        pictures = self.frames[:size, None].half() * (1 / 128) - 1
        if pictures.shape[2:] != INPUTS[self.model]:
            pictures = torch.nn.functional.interpolate(pictures, INPUTS[self.model], mode="bilinear")
        scores = self.network(pictures.expand(-1, 3, -1, -1).contiguous(memory_format=torch.channels_last))
        if self.model == HEAVY:
            scores = torch.stack([level[:, :8].amax(2).amax(2) for level in scores.values()]).amax(0)
        self.results[:size, :8] = self.frames[:size, 0, :8]
        self.results[:size, 8:24] = scores.contiguous().view(torch.uint8)
        self.on_host[:size].copy_(self.results[:size], non_blocking=True)

    def enter(self) -> None:
        os.sched_setaffinity(0, {self.core})  # it spins while it waits, so real-time priority would be throttled
        torch.cuda.set_stream(self.stream)
        self.results.zero_()
        self.stream.synchronize()

    def run(self, frames: Sequence[int]) -> bytes:
        start, size, stream = self.frames.data_ptr(), self.model.frame_bytes, self.stream.cuda_stream
        for number, frame in enumerate(frames):
            check(driver.cuMemcpyHtoDAsync_v2(start + number * size, frame, size, stream))
        self.graphs[len(frames)].replay()
        check(driver.cuStreamSynchronize(stream))
        return ctypes.string_at(self.on_host.data_ptr(), len(frames) * RESULT_BYTES)
