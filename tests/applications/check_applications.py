"""OpenImageIO and Blender on mounts give the same results as on a local disk. Run it with `make test-applications`."""

import shutil
import subprocess

from harness import ROWAN_BINARY

BUILD_SCENE_SCRIPT = """import bpy
material = bpy.data.objects["Cube"].active_material
texture = material.node_tree.nodes.new("ShaderNodeTexImage")
texture.image = bpy.data.images.load("{directory}/textures/checker.exr")
material.node_tree.links.new(texture.outputs["Color"], material.node_tree.nodes["Principled BSDF"].inputs["Base Color"])
scene = bpy.context.scene
scene.render.engine = "CYCLES"
scene.cycles.samples = 8
scene.cycles.use_denoising = False
scene.render.resolution_x, scene.render.resolution_y = 320, 180
scene.render.image_settings.file_format = "OPEN_EXR"
bpy.ops.wm.save_as_mainfile(filepath="{directory}/scene.blend")
bpy.ops.file.make_paths_relative()
bpy.ops.wm.save_mainfile()"""


def run(*command, check=True):
    return subprocess.run([str(word) for word in command], check=check, timeout=600)


def are_pixels_equal(first_path, second_path):
    result = run("oiiotool", "--fail", 0, "--warn", 0, "-a", first_path, second_path, "--diff", check=False)
    return result.returncode == 0


def create_checker(path, color):
    run("oiiotool", "--pattern", f"checker:width=64:height=64:color1={color}", "2048x2048", 3, "--noise:type=uniform",
        "-d", "half", "-o", path)


def render_frames(scene_path, output_directory):
    run("blender", "--background", "--factory-startup", scene_path, "--threads", 2, "--render-output",
        output_directory / "frame-#", "--render-frame", "1,2")


def test_textures_equal_local_ones(mounts, tmp_path):
    for writer, reader in ((tmp_path, tmp_path), mounts):
        create_checker(writer / "source.exr", "1,0,0")
        run("maketx", "--threads", 2, "--oiio", reader / "source.exr", "-o", reader / "texture.tx")
        run("oiiotool", "--threads", 2, writer / "texture.tx", "--resize", "300x300", "-o", writer / "small.exr")
    for name in ("source.exr", "texture.tx", "small.exr"):
        assert are_pixels_equal(tmp_path / name, mounts[1] / name), name


def test_maketx_and_blender_work_in_a_transaction(mounts, tmp_path):
    local, remote = (mount / "assets" for mount in mounts)
    for directory in (local, tmp_path):
        (directory / "textures").mkdir(parents=True)
    create_checker(tmp_path / "source.exr", "1,0,0")
    script = """maketx --threads 2 --oiio "$1" -o "$0/textures/checker.exr"
        blender --background --factory-startup --python-exit-code 1 --python-expr "$2"
        blender --background --factory-startup "$0/scene.blend" --threads 2 --render-output //frame-# --render-frame 1
        test -z "$(find "$3" -type f)"
    """
    for directory, prefix in ((tmp_path, []), (local, [ROWAN_BINARY, "transaction", "run", local, "--"])):
        run(*prefix, "sh", "-ec", script, directory, tmp_path / "source.exr",
            BUILD_SCENE_SCRIPT.format(directory=directory), remote)
    for name in ("textures/checker.exr", "frame-1.exr"):
        assert are_pixels_equal(tmp_path / name, remote / name), name


def test_render_from_a_release_equals_the_local_render(cluster, fuse, tmp_path):
    local = tmp_path / "assets"
    (local / "textures").mkdir(parents=True)
    create_checker(local / "textures/checker.exr", "1,0,0")
    run("blender", "--background", "--factory-startup", "--python-exit-code", 1, "--python-expr",
        BUILD_SCENE_SCRIPT.format(directory=local))
    render_frames(local / "scene.blend", tmp_path)
    for name in ("assets", "shots"):
        cluster.run("volume", "create", name)
    assets = cluster.mount("assets").path
    shutil.copytree(local, assets, dirs_exist_ok=True)
    shutil.rmtree(local)
    cluster.run("release", "publish", "assets")
    scene_path = cluster.mount_release("assets").path / "current/assets/scene.blend"
    writer, reader = (cluster.mount("shots", "--gateway", f"gateway-{index}").path for index in range(2))

    create_checker(assets / "textures/checker.exr", "0,0,1")
    render_frames(scene_path, writer / "first")
    assert all(are_pixels_equal(tmp_path / name, reader / "first" / name) for name in ("frame-1.exr", "frame-2.exr"))
    cluster.run("release", "publish", "assets")
    render_frames(scene_path, writer / "second")
    assert not are_pixels_equal(tmp_path / "frame-1.exr", reader / "second/frame-1.exr")
    assert (reader / "second/frame-1.exr").exists()
